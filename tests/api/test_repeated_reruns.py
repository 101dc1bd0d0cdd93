from tidepool.model.spec import JobSpec


def test_a_rerun_with_new_inputs_can_be_repeated_after_its_job_is_removed(new_user, tmp_path):
    client = new_user()
    client.cancel(job := client.submit(JobSpec(("true",))))
    (mended := tmp_path / "mended").write_text("2")
    again = client.rerun(job, key="k", inputs=[mended])
    client.remove(job)
    assert client.rerun(job, key="k", inputs=[mended]) == again
