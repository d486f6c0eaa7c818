//! A view as it applies to one group: which hosts take part, where they stand in the grid, and who is in each sum.

use crate::grid::{Grid, absorb_small};
use crate::types::Set;
use crate::view::View;
use crate::wire::EpochTag;
use crate::{Bits, Group, GroupId, Host, Rank, Ranks};

pub(crate) struct GroupView {
    pub tag: EpochTag,
    pub group: Group,
    /// The job's host at each of the group's positions.
    pub hosts: Vec<Host>,
    /// The position of each of the group's ranks.
    pub homes: Vec<u32>,
    /// The positions that take part: those with a member.
    pub grid: Grid,
    pub me: u32,
    pub row: Row,
    /// The members on this host, each with its position among the group's ranks here.
    pub local: Vec<(u32, Rank)>,
    /// The group's ranks that are not in its sums.
    pub absent: Ranks,
    /// Whether the group has ranks of several replicas, so that its results depend on which are present.
    pub spans_replicas: bool,
    pub spans_sites: bool,
    /// `hosts`, the other way round, ascending by host.
    positions: Vec<(Host, u32)>,
}

impl GroupView {
    /// The group view of `group` for the sequence `id`, if host `me` takes part in it.
    pub fn new(view: &View, id: GroupId, group: &Group, me: Host) -> Option<GroupView> {
        let tag = EpochTag { run: view.run, epoch: view.epoch, group: id };
        let members = view.participants(id, group);
        let here = group.ranks.iter().copied().filter(|&rank| view.layout.home(rank) == me);
        let local = Vec::from_iter((0..).zip(here).filter(|&(_, rank)| members.contains(rank)));
        local.first()?;

        let mut position_of = vec![None; view.agents.len()];
        let (mut hosts, mut takes_part, mut homes) = (Vec::new(), Vec::new(), Vec::new());
        for &rank in group.ranks.iter() {
            let host = view.layout.home(rank);
            let at = *position_of[host as usize].get_or_insert_with(|| {
                hosts.push(host);
                takes_part.push(false);
                hosts.len() as u32 - 1
            });
            takes_part[at as usize] |= members.contains(rank);
            homes.push(at);
        }
        let racks = Vec::from_iter(hosts.iter().map(|&host| view.agent(host)?.rack));
        let sites = Vec::from_iter(hosts.iter().map(|&host| view.site_of(host)));
        let present = |at| takes_part[at as usize];
        let (racks, sites) = (absorb_small(racks, present), absorb_small(sites, present));
        let spans_sites = sites.iter().any(|&site| site != sites[0]);
        let grid = match spans_sites {
            true => Grid::following(&sites, present),
            false => Grid::following(&racks, present),
        };
        let me = position_of[me as usize]?;
        let (first, last) = (group.ranks.first()?, group.ranks.last()?);
        Some(GroupView {
            tag,
            spans_replicas: view.replicas.iter().any(|it| first / it.size() != last / it.size()),
            spans_sites,
            group: group.clone(),
            row: Row::new(&grid, me),
            grid,
            hosts,
            homes,
            me,
            local,
            absent: Ranks(
                group.ranks.iter().copied().filter(|&it| !members.contains(it)).collect(),
            ),
            positions: (0..).zip(position_of).filter_map(|(host, at)| Some((host, at?))).collect(),
        })
    }

    /// The world, as the first of so many hosts with one rank each has it.
    #[cfg(test)]
    pub fn of_hosts(hosts: u32) -> GroupView {
        let grid = Grid::new(hosts, |_| true);
        GroupView {
            tag: EpochTag { run: 0, epoch: 0, group: GroupId::WORLD },
            group: Group::world(hosts),
            hosts: (0..hosts).collect(),
            homes: (0..hosts).collect(),
            row: Row::new(&grid, 0),
            grid,
            me: 0,
            local: vec![(0, 0)],
            absent: Ranks(Vec::new()),
            spans_replicas: false,
            spans_sites: false,
            positions: (0..hosts).zip(0..hosts).collect(),
        }
    }

    /// The position of one of the job's hosts.
    pub fn position(&self, host: Host) -> Option<u32> {
        let found = self.positions.binary_search_by_key(&host, |&(host, _)| host).ok()?;
        Some(self.positions[found].1)
    }

    /// Whether one of the job's hosts has a member.
    pub fn takes_part(&self, host: Host) -> bool {
        let is_present = |at| self.grid.rows()[self.grid.row_of(at) as usize].contains(&at);
        self.position(host).is_some_and(is_present)
    }

    /// The job's hosts that are this one's neighbours in the group.
    pub fn neighbours(&self) -> impl Iterator<Item = Host> {
        self.grid.neighbours(self.me).map(|at| self.hosts[at as usize])
    }

    /// The job's hosts that take part.
    pub fn working_hosts(&self) -> Bits {
        self.grid.rows().iter().flatten().map(|&at| self.hosts[at as usize]).collect()
    }

    /// How many members there are.
    pub fn members(&self) -> usize {
        self.group.ranks.len() - self.absent.0.len()
    }
}

/// This host's place in a group's grid, in the form that every frame needs. It is computed once a view.
pub(crate) struct Row {
    /// This host's row, and its column in it.
    pub index: u32,
    pub column: u32,
    /// The other columns of this row that take part.
    pub peers: Set,
    /// The rows that take part, this one included.
    pub rows: Set,
    /// The blocks that take part. Each has a sum of its own, though several may share a row.
    pub blocks: Set,
    /// Those of other rows.
    pub far_blocks: Set,
    /// The rows that take turns to add up the rows' sums.
    pub tops: Vec<u32>,
}

impl Row {
    pub fn new(grid: &Grid, me: u32) -> Row {
        let (index, column) = (grid.row_of(me), grid.column_of(me));
        let present: Set =
            grid.rows()[index as usize].iter().map(|&at| grid.column_of(at)).collect();
        let rows: Set =
            (0..).zip(grid.rows()).filter(|it| !it.1.is_empty()).map(|it| it.0).collect();
        Row {
            index,
            column,
            peers: present.without(column),
            rows,
            blocks: rows.iter().flat_map(|row| grid.blocks(row)).collect(),
            far_blocks: rows.without(index).iter().flat_map(|row| grid.blocks(row)).collect(),
            tops: grid.tops(),
        }
    }
}

impl GroupView {
    /// The job's host in a column of this host's row.
    pub(super) fn host_in(&self, column: u32) -> Host {
        self.hosts[(self.grid.start(self.row.index) + column) as usize]
    }

    /// The job's hosts in the other columns.
    pub(super) fn row_peers(&self) -> impl Iterator<Item = Host> {
        self.row.peers.iter().map(|column| self.host_in(column))
    }

    /// The job's host that this one turns to in another row.
    pub(super) fn contact(&self, row: u32) -> Option<Host> {
        Some(self.hosts[self.grid.contact(self.me, row)? as usize])
    }
}
