# Entering an iteration could take any number of timeouts

Status: fixed

**How it showed.** It raised after 14 s, with a `timeout` of 8. The document and the check [had been eased](../../checking/checks-that-gave-way.md) to
allow that.

**Cause.** Each wait of entering had its own `timeout`, and a view change began them all again.

**Fix.** Entering has one deadline, which only arriving pieces of the state postpone. The document and the check are as strict as they first
were.

**Test.** `test_entering_has_one_deadline_however_often_it_is_interrupted` in `tests/test_iterations.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ran the original case again, which is now right. It tried nothing new.
