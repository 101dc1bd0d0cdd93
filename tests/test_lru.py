from tidepool.model.lru import LruCache


def test_the_entry_put_longest_ago_goes_first_and_the_newest_stays():
    cache = LruCache(3)
    for key in "abcad":
        cache.put(key, key.upper())
    assert [cache.get(key) for key in "abcd"] == ["A", None, "C", "D"]
    cache.put("e", "E", weight=5)
    assert [key for key in "abcde" if cache.get(key)] == ["e"]
    cache.discard("e")
    for key in "xyz":
        cache.put(key, key)
    assert all(map(cache.get, "xyz"))
