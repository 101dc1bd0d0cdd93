import subprocess

from tidepool.local import processes


def test_a_program_does_not_notice_a_pause_of_its_host():
    script = "trap 'echo continued' CONT; echo ready; read; true"
    with subprocess.Popen(["bash", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        program.stdout.readline()
        host = processes.Process.find(program.pid)
        processes.pause([host])
        processes.resume([host])
        assert program.communicate()[0] == b""
