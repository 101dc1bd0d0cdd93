"""Jobs in containers, on a real pool."""

import pytest

from drills.containers import images
from tests.containers.conftest import cache, root  # noqa: F401
from tests.containers.small import layer
from tidepool.client import Client
from tidepool.client.session import Session
from tidepool.model import routes
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import JobSpec

WHERE = ("sh", "-c", "cat /etc/marker || echo host")


@pytest.fixture
def layout(root, tmp_path):  # noqa: F811
    return images.oci_layout(tmp_path / "layout", [layer(root)], ["A=image"])


def test_a_container_is_named_by_key_flag_or_argument(run, submit, client, layout, tmp_path):
    (tmp_path / "in").mkdir()
    images.sif(tmp_path / "root", tmp_path / "in/a.sif")
    (tmp_path / "in/job.toml").write_text('container = "a.sif"\ncommand = ["cat", "/etc/marker"]')
    with images.registry(tmp_path / "registry") as registry:
        name = images.push(layout, f"{registry}/tool")
        jobs = [
            submit("in/job.toml"),
            submit("--container", name, "--checkpoint=exit", "--", "sh", "-c", "echo $A"),
        ]
    jobs += [client.submit(JobSpec(WHERE, container=layout))]
    jobs += client.submit_many([JobSpec(WHERE, container=str(tmp_path / "root"))])
    for job in jobs:
        run("wait", job)
        assert run("logs", job).stdout == "image\n"
    assert client.spec(jobs[1]).container == client.spec(jobs[2]).container


def test_the_pool_pulls_nothing_and_a_vm_has_no_container(client):
    with pytest.raises(TidepoolError, match="must be an uploaded image"):
        client._call(routes.SUBMIT, routes.SubmitRequest(JobSpec(WHERE, container="a.sif"), "unsent"))
    with pytest.raises(TidepoolError, match="A VM has an `image`"):
        client.submit(JobSpec(WHERE, container="a.sif", runtime="vm"))


def test_the_default_is_bound_to_a_job_for_good_and_lent_to_its_owner(run, client, layout):
    client.admin.set_user("ada")
    with Client(client.admin.add_token("ada")) as ada:
        before = ada.submit(JobSpec(("sh", "-c", f"{WHERE[2]}; exit 1")))
        ada.wait(before, timeout=120)
        run("container", "default", layout)
        try:
            with pytest.raises(TidepoolError, match="administrator"):
                ada.admin.set_default_container(None)
            inside = ada.submit(JobSpec(WHERE), key="inside")
            outside = [ada.submit(JobSpec(WHERE, container="none"), key="outside"), ada.rerun(before)]
        finally:
            assert run("container", "default", "none").stdout == "none\n"
        assert ada.submit(JobSpec(WHERE), key="inside") == inside
        assert ada.submit(JobSpec(WHERE, container="none"), key="outside") == outside[0]
        for job in (inside, *outside, ada.submit(JobSpec(WHERE))):
            ada.wait(job, timeout=120)
            assert b"".join(ada.logs(job)) == (b"image\n" if job == inside else b"host\n")


def test_a_session_keeps_out_of_the_default_if_it_opts_out_and_outlasts_its_change(run, client, layout):
    client.admin.set_user("ada")
    with Client(client.admin.add_token("ada")) as ada:
        earlier = Session(ada, "a test", {})
        run("container", "default", layout)
        try:
            inside, outside = Session(ada, "a test", {}), Session(ada, "a test", {"container": "none"})
            jobs = [each.submit("where", command=WHERE) for each in (inside, outside, earlier)]
            failed = inside.submit("python", command=("python3",))
        finally:
            run("container", "default", "none")
        jobs.append(inside.submit("where", command=WHERE))
        assert "the pool's default container" in inside.failure(ada.wait(failed, timeout=120))
        outputs = [b"".join(ada.logs(job, follow=True)) for job in jobs]
        assert outputs == [b"image\n", *3 * [b"host\n"]]


@pytest.mark.usefixtures("layout")
def test_check_tries_a_job_in_its_container(tidepool, tmp_path):
    script = "for n in $(seq 30); do echo $n $A; cat /etc/marker; sleep 0.1; done"
    (tmp_path / "job.toml").write_text(f'container = "layout"\ncommand = ["sh", "-ec", "{script}"]')
    assert "resumes" in tidepool("check", "job.toml", cwd=tmp_path, timeout=180).stdout
