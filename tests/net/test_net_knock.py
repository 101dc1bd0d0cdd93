import socket

from tidepool.net.knock import knock


async def test_a_knock_comes_from_the_source_and_tells_a_listener_from_none():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        assert await knock(address, "127.0.0.2", 30) is None
        connection, (source, _) = listener.accept()
        connection.close()
        assert source == "127.0.0.2"
    assert isinstance(await knock(address, None, 30), ConnectionRefusedError)
