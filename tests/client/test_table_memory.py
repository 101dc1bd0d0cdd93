import tracemalloc

from tidepool.client.table import records


def test_reading_records_takes_little_more_memory_than_their_text():
    text = "12345678,12345678\r\n" * 200_000
    tracemalloc.start()
    try:
        assert next(records(text, ",", "table")) == (1, ["12345678"] * 2)
        assert tracemalloc.get_traced_memory()[1] < 2 * len(text)
    finally:
        tracemalloc.stop()
