//! Lists of hosts or NICs, as people and tools write them: `a,b`, `a b`, a line each, or Slurm's `gpu[01-03,07],login`.

use driftsum_protocol::MAX_RANKS;

/// The names in a list, in order. `None` if it is malformed, or longer than any job could be.
pub fn expand(list: &str) -> Option<Vec<String>> {
    let mut in_brackets = false;
    let between_names = |c: char| {
        in_brackets = c == '[' || (in_brackets && c != ']');
        (c == ',' || c.is_whitespace()) && !in_brackets
    };
    let mut names = Vec::new();
    for pattern in list.split(between_names).filter(|pattern| !pattern.is_empty()) {
        match pattern.starts_with('[') && pattern.split(']').next()?.contains(':') {
            // An IPv6 address.
            true => names.push(pattern.to_owned()),
            false => expand_into(&mut names, "", pattern)?,
        }
    }
    Some(names)
}

fn expand_into(names: &mut Vec<String>, stem: &str, pattern: &str) -> Option<()> {
    let Some((prefix, rest)) = pattern.split_once('[') else {
        names.push(format!("{stem}{pattern}"));
        return (!pattern.contains(']') && names.len() <= MAX_RANKS as usize).then_some(());
    };
    let (ranges, suffix) = rest.split_once(']')?;
    for range in ranges.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let numbers = first.parse::<u64>().ok()?..=last.parse().ok()?;
        if numbers.is_empty() {
            return None;
        }
        for number in numbers {
            let stem = format!("{stem}{prefix}{number:0width$}", width = first.len().min(20));
            expand_into(names, &stem, suffix)?;
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::expand;

    #[test]
    fn ranges_keep_their_leading_zeros() {
        assert_eq!(expand("n[08-10,3],login").unwrap(), ["n08", "n09", "n10", "n3", "login"]);
    }

    #[test]
    fn a_name_may_have_several_ranges() {
        assert_eq!(expand("r[1-2]n[1,5]x").unwrap(), ["r1n1x", "r1n5x", "r2n1x", "r2n5x"]);
    }

    #[test]
    fn white_space_parts_names_and_ports_stay() {
        let names = expand("a b,\nn[1-2]:70\t[::1]:80\n").unwrap();
        assert_eq!(names, ["a", "b", "n1:70", "n2:70", "[::1]:80"]);
    }

    #[test]
    fn nonsense_is_refused() {
        for list in ["n[1-", "n1]", "n[a]", "n[3-1]", "n[]", "n[0-99999999999]"] {
            assert_eq!(expand(list), None, "{list}");
        }
    }
}
