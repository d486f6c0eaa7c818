# A view of half the places was smaller than the count assumed

Found by an independent review of the rules for forming a run, in a model.

**How it showed.** Six hosts with `max_missing` 3 went on as three. Two of those could change that view, yet a run could form without two.

**Cause.** The count took every view to be home to most ranks. A run that forms with half or fewer closes the other places.

**Fix.** If half of the ranks or fewer can commit, the smallest view is taken to hold most of those.

**Test.** In the simulator's `regressions/lineages.rs`, `no_run_forms_without_most_of_a_view_that_has_only_half_of_the_places`, with the mutation `count-ignores-closed-places`.

**Cost.** Such a job passes over fewer absent hosts by itself: one in place of two, of six or eight.
