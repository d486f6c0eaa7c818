//! Duties follow backlog: a host that would finish later than a row-mate passes work to it.
//!
//! Backlog over speed is when a host will finish. That one comparison covers a late rank (a long backlog on the way
//! out), a slow NIC and a slow host (less speed), and nobody has to be declared late or slow.

use super::bits::Set;
use super::{Context, Transfer};
use crate::links::{AS_GOOD_AS_ANY, Fitness, Links};
use crate::team::Team;
use crate::wire::Load;
use crate::{Memory, Step};

/// If everyone picked the very idlest mate, they would swamp it. The best of a few at random is nearly as good.
const CANDIDATES: u32 = 3;
/// A host this slow needs all of its time just to send its input and receive the result.
pub(super) const TOO_SLOW_FOR_DUTIES: f32 = 0.65;
/// Among this many mates some are always a little ahead, and a move wastes many leaves. So between equally fast hosts,
/// shedding then takes this much more of a backlog.
const MANY_MATES: u32 = 16;
const SHEDDING_RELUCTANCE: f32 = 1.1;

/// A direction through a host's NICs. Gathering loads the way in, and fanning out the way out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    In,
    Out,
}

impl Way {
    fn of(self, load: &mut Load) -> &mut u32 {
        match self {
            Way::In => &mut load.inward,
            Way::Out => &mut load.outward,
        }
    }
}

#[derive(Clone, Copy)]
struct Standing {
    load: Load,
    speed: f32,
}

impl Standing {
    /// How long it needs for its backlog and `more` frames.
    fn finish(mut self, way: Way, more: u32) -> f32 {
        way.of(&mut self.load).saturating_add(more) as f32 / self.speed
    }
}

/// What this host knows of its neighbours' share of one step.
pub(super) struct Duties {
    /// The other columns of this row that take part.
    pub mates: Set,
    /// The rows that take part, this one included.
    pub rows: Set,
    /// The blocks that take part. Each has a sum of its own, though the last two may share a row.
    pub blocks: Set,
    /// Those of other rows.
    pub far_blocks: Set,
    /// The rows in which this host's contact is very slow or hard to reach.
    pub awkward_rows: Set,
    /// This host's speed. Like all speeds here, it is relative to the best of its row.
    pub speed: f32,
    /// The mates that are hard to reach, and those that are fit for more duties.
    troubled: Set,
    fit: Set,
    by_column: Vec<Standing>,
    by_row: Vec<Standing>,
    /// Which of the links' surveys the speeds come from.
    survey: Option<u64>,
    random: u64,
}

impl Duties {
    pub fn new(team: &Team, step: Step) -> Duties {
        let grid = &team.grid;
        let mates = grid.rows()[grid.row_of(team.me) as usize].iter().filter(|&&at| at != team.me);
        let rows = (0..).zip(grid.rows()).filter(|(_, present)| !present.is_empty());
        let rows: Set = rows.map(|(row, _)| row).collect();
        let far_rows = rows.without(grid.row_of(team.me));
        let unknown = Standing { load: Load::default(), speed: 1.0 };
        Duties {
            mates: mates.map(|&at| grid.column_of(at)).collect(),
            rows,
            blocks: rows.iter().flat_map(|row| grid.blocks(row)).collect(),
            far_blocks: far_rows.iter().flat_map(|row| grid.blocks(row)).collect(),
            awkward_rows: Set::EMPTY,
            speed: 1.0,
            troubled: Set::EMPTY,
            fit: Set::EMPTY,
            by_column: vec![unknown; grid.columns(grid.row_of(team.me)) as usize],
            by_row: vec![unknown; grid.rows().len()],
            survey: None,
            random: step << 20 ^ u64::from(team.me),
        }
    }

    /// Until they say otherwise, mates have as much to do as this host had at the start.
    pub fn assume(&mut self, load: Load) {
        self.by_column.iter_mut().for_each(|mate| mate.load = load);
    }

    pub fn hear(&mut self, team: &Team, from: u32, load: Load) {
        let (grid, row) = (&team.grid, team.grid.row_of(from));
        if row == grid.row_of(team.me) {
            self.by_column[grid.column_of(from) as usize].load = load;
        } else if grid.contact(team.me, row) == Some(from) {
            self.by_row[row as usize].load = load;
        }
    }

    /// Takes over what the links have measured.
    pub fn refresh<V: Clone>(&mut self, team: &Team, links: &Links<V>) {
        if self.survey.replace(links.surveys()) == Some(links.surveys()) {
            return;
        }
        let (grid, my_row) = (&team.grid, team.grid.row_of(team.me));
        (self.troubled, self.fit, self.awkward_rows) = (Set::EMPTY, Set::EMPTY, Set::EMPTY);
        // If a whole rail fails, every host is slower than it was, and none is slower than the others.
        let speed_of = |&at: &u32| {
            if at == team.me { links.speed() } else { links.fitness(team.hosts[at as usize]).speed }
        };
        let best =
            grid.rows()[my_row as usize].iter().map(speed_of).fold(f32::MIN_POSITIVE, f32::max);
        let relative = |speed: f32| if speed < AS_GOOD_AS_ANY * best { speed / best } else { 1.0 };
        self.speed = relative(links.speed());
        for at in grid.neighbours(team.me) {
            let Fitness { speed, troubled } = links.fitness(team.hosts[at as usize]);
            let speed = relative(speed);
            let (row, column) = (grid.row_of(at), grid.column_of(at));
            let fit = !troubled && speed >= TOO_SLOW_FOR_DUTIES;
            if row == my_row {
                self.by_column[column as usize].speed = speed;
                self.troubled.extend(troubled.then_some(column));
                self.fit.extend(fit.then_some(column));
            } else {
                self.by_row[row as usize].speed = speed;
                self.awkward_rows.extend((!fit).then_some(row));
            }
        }
    }

    /// Counts work that was just passed to a mate, which its own word won't show for a while.
    pub fn charge(&mut self, column: u32, way: Way, frames: u32) {
        let load = way.of(&mut self.by_column[column as usize].load);
        *load = load.saturating_add(frames);
    }

    /// A mate out of `among` that is fit for duties, and less busy than most.
    pub fn idlest(&mut self, among: Set, way: Way) -> Option<u32> {
        let (mut among, margin) = (among.and(self.fit), self.margin());
        let candidates = (0..CANDIDATES).map_while(|_| {
            let column = among.iter().nth(self.draw().checked_rem(among.len())? as usize)?;
            among.remove(column);
            Some((self.by_column[column as usize].finish(way, margin), column))
        });
        candidates.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, column)| column)
    }

    /// Of these columns and rows, the ones to which a mate had better take a result: the path from here is bad, or
    /// the contact has too much to send to pass it on.
    pub fn better_served_by_others(&self, columns: Set, rows: Set) -> (Set, Set) {
        let margin = self.margin();
        let finish = |column: u32| self.by_column[column as usize].finish(Way::Out, margin);
        let usual = || self.mates.iter().map(finish).sum::<f32>() / self.mates.len() as f32;
        let usual = if rows.is_empty() { 0.0 } else { usual() };
        let swamped = |&row: &u32| self.by_row[row as usize].finish(Way::Out, 0) > 2.0 * usual;
        let far_rows = rows.iter().filter(|row| self.awkward_rows.contains(*row) || swamped(row));
        (columns.and(self.troubled), far_rows.collect())
    }

    /// An heir must still finish first with the frames of one more slice. Its word is a round trip old, which makes
    /// it seem busier than it is, which among few mates is margin enough against noise.
    fn margin(&self) -> u32 {
        self.mates.len() + 1
    }

    /// Knuth's linear congruential generator: choices need only differ between hosts, and replay in the simulator.
    fn draw(&mut self) -> u32 {
        self.random =
            self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.random >> 32) as u32
    }
}

impl<M: Memory> Transfer<M> {
    /// A mate out of `among` that should take a duty off this host, if any should.
    pub(super) fn heir(&mut self, cx: &Context<M>, among: Set, way: Way) -> Option<u32> {
        self.duties.refresh(&self.team, cx.links);
        let me = Standing { load: self.load(), speed: self.duties.speed };
        let column = self.duties.idlest(among, way)?;
        let mate = self.duties.by_column[column as usize];
        let mut theirs = mate.finish(way, self.duties.margin());
        if way == Way::In && me.speed >= mate.speed && self.duties.mates.len() >= MANY_MATES {
            theirs *= SHEDDING_RELUCTANCE;
        }
        let is_spared = way == Way::Out && me.speed < TOO_SLOW_FOR_DUTIES;
        (is_spared || theirs < me.finish(way, 0)).then_some(column)
    }
}
