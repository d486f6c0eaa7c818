"""Lightning's `CombinedLoader` is its own iterator, and `iter()` starts it again."""

from lightning.pytorch.utilities import CombinedLoader

from driftsum.torch._frameworks.epochs import Epochs


def test_a_rank_that_was_away_finds_its_place_in_the_first_epoch():
    data = Epochs(CombinedLoader([range(9), range(10, 19)]))
    read = [data.get(0, index, begins_step=True)[0] for index in (0, 1, 6, 2)]
    assert read == [[0, 10], [1, 11], [6, 16], [2, 12]]
