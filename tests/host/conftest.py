import uvloop


def pytest_asyncio_loop_factories(config, item):
    """The loop that nodes run on. Python 3.11.2's own cannot abort a TLS connection that has closed."""
    return {"uvloop": uvloop.new_event_loop}
