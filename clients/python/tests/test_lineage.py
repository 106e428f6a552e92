from lockcell._lineage import Lineage


def test_only_a_descendant_that_the_client_has_not_left_is_a_successor() -> None:
    original = {"cell_id": "original", "alias_ids": ["voter"]}
    first = {"cell_id": "first", "ancestor_ids": ["original"]}
    second = {"cell_id": "second", "ancestor_ids": ["voter"]}
    unrelated = {"cell_id": "unrelated", "ancestor_ids": ["other"]}
    lineage = Lineage()
    for adopted, expected in ((original, [first, second]), (first, [second]), (second, [])):
        lineage = lineage.add_identity(adopted)
        assert list(filter(lineage.is_succeeded_by, [original, first, second, unrelated])) == expected
    assert not Lineage().add_identity(first).is_succeeded_by(original)
