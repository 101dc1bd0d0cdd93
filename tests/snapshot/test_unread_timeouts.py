PROGRAM = """import errno, select, socket
ours = socket.create_connection((server := socket.create_server(("127.0.0.1", 0))).getsockname())
theirs = server.accept()[0]
ours.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 300)
ours.send(bytes(50 << 20), socket.MSG_DONTWAIT)
(poller := select.poll()).register(ours, 0), poller.poll(), move()
print(errno.errorcode.get(ours.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)))"""


async def test_an_unread_timeout_is_still_a_timeout(moved):
    assert await moved(PROGRAM) == "ETIMEDOUT\n"
