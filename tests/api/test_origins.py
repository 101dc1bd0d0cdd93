"""A real broker fetches from real servers on loopback."""

import random
from contextlib import closing

import pytest

from tests.origins import redirect, serving
from tidepool.client import JobSpec, TidepoolError
from tidepool.client.fetching import Fetcher
from tidepool.client.transport import Transport
from tidepool.model.errors import Code
from tidepool.net.urls import parse_url

MB = 1 << 20
TRUE = JobSpec(("true",))
OLD, NEW = (random.Random(seed).randbytes(9 * MB) for seed in (1, 2))


@pytest.fixture
def origin(admin):
    with serving() as server:
        admin.admin.allow_origin(f"{server.url}/pub")
        yield server
        admin.admin.remove_origin(f"{server.url}/pub/")


@pytest.fixture
def content(ada, tmp_path_factory):
    with closing(Transport(ada.config)) as transport:
        fetcher = Fetcher(transport, print)
        yield lambda bundle: fetcher.download(bundle, tmp_path_factory.mktemp("fetched")).read_bytes()


def refusal(code, call, *arguments, **options):
    with pytest.raises(TidepoolError) as caught:
        call(*arguments, **options)
    assert caught.value.code is code, caught.value
    return caught.value.message


@pytest.mark.parametrize(
    ("address", "is_below"),
    [
        ("HTTPS://Data.Example.:443/pub/a", True),
        ("https://data.example/x/../p%75b/./a?b#c", True),
        ("https://data.example/pub", True),
        ("https://data.example/public/a", False),
        ("https://data.example/pub%2Fa", False),
        ("https://data.example/pub/../a", False),
        ("https://data.example.org/pub/a", False),
        ("https://data.example:4430/pub/a", False),
        ("http://data.example/pub/a", False),
        ("https://other.example#data.example/pub/a", False),
    ],
)
def test_a_prefix_matches_by_whole_host_and_segments(address, is_below):
    assert (
        parse_url(address).as_prefix.startswith(parse_url("https://data.example/pub").as_prefix) == is_below
    )


@pytest.mark.parametrize(
    "rest",
    [
        *("h/pub/%2e%2e/a", "h/pub/..%2fa", "h/pub/..\\a", "h/pub/..;/a", "h/pub/%252e%252e/a", "h/a\nb"),
        *("ada:secret@h/a", "h\\@i/a", "/a", "h:99999/a", "h:x/a", "[::1/a", "a b/c", "h/" + "a" * 9000),
    ],
)
def test_an_address_that_servers_may_read_differently_is_refused(rest):
    assert "secret" not in refusal(Code.INVALID, parse_url, f"http://{rest}?secret")


def test_nothing_is_asked_of_an_origin_that_is_not_allowed(ada, origin):
    with serving() as other:
        origin.files = {"/pub/out": redirect(f"{other.url}/pub/a?secret"), "/pub/up": redirect("../a")}
        for address in (f"{other.url}/pub/a", *(origin.url + each for each in (*origin.files, "/public/a"))):
            assert "secret" not in refusal(Code.FORBIDDEN, ada.submit, TRUE, inputs=[address])
        refusal(Code.FORBIDDEN, ada.admin.allow_origin, other.url)
        assert (other.requests, origin.requests) == ([], list(origin.files))
    assert not list(ada.jobs())


def test_a_folder_or_part_of_a_dataset_is_refused(ada, origin):
    origin.files["/pub/runs"] = redirect("runs/")
    origin.files["/pub/runs/"] = lambda handler: handler.begin(200, 0, **{"Content-Type": "text/html"})
    assert "is a folder" in refusal(Code.INVALID, ada.submit, TRUE, data=[f"{origin.url}/pub/runs"])
    assert "whole dataset" in refusal(Code.INVALID, ada.submit, TRUE, data=["pool:runs/first"])


def test_a_file_leaves_its_origin_once_and_a_job_keeps_what_it_was_given(ada, origin, content):
    origin.files = {"/pub/a%20b": redirect("real"), "/pub/real": OLD}
    address = f"{origin.url}/pub/a b"
    first, again = (ada.spec(ada.submit(TRUE, data=[address], inputs=[address])) for _ in range(2))
    assert (first, origin.sent) == (again, len(OLD))
    assert len(OLD) < ada.me().used < len(OLD) + MB
    origin.files["/pub/real"] = NEW
    changed = ada.spec(ada.submit(TRUE, data=[address]))
    origin.files.clear()
    assert "404" in refusal(Code.INVALID, ada.submit, TRUE, data=[address])
    assert [content(each.data["a b"]) for each in (first, changed)] == [OLD, NEW]


@pytest.mark.parametrize(
    ("later", "has_etag", "most_sent"), [(OLD, True, 10), (NEW, True, 14), (NEW, False, 14)], ids="abc"
)
def test_a_broken_download_goes_on_only_with_the_same_file(ada, origin, content, later, has_etag, most_sent):
    def breaking(handler):
        origin.files["/pub/a"] = lambda handler: handler.serve(later, has_etag=has_etag)
        handler.serve(OLD, most=5 * MB, has_etag=has_etag)

    origin.files["/pub/a"] = breaking
    assert content(ada.upload_data(f"{origin.url}/pub/a")) == later
    assert origin.sent <= (most_sent + 4) * MB


def test_a_fetch_ends_at_the_quota_and_a_file_without_an_end_is_refused(admin, ada, origin):
    def endless(handler):
        handler.begin(200, None, **{"Transfer-Encoding": "chunked"})
        for _ in range(100):
            handler.wfile.write(b"%x\r\n%s\r\n" % (MB, OLD[:MB]))

    def unframed(handler):
        handler.begin(200, None, Connection="close")

    admin.admin.set_user(ada.me().name, quota=8 * MB)
    origin.files = {"/pub/a": OLD, "/pub/b": endless, "/pub/c": unframed, "/pub/d": redirect("d")}
    for name, code in zip("abcd", [Code.OVER_QUOTA] * 2 + [Code.INVALID] * 2, strict=True):
        refusal(code, ada.upload_data, f"{origin.url}/pub/{name}")
    assert ada.me().used == 0


def test_files_that_differ_only_in_their_query_are_never_taken_for_each_other(ada, origin, content):
    def by_query(handler):
        is_known, body = "If-None-Match" in handler.headers, handler.path.encode()
        handler.begin(304 if is_known else 200, 0 if is_known else len(body), ETag='"version 1"')
        handler.wfile.write(b"" if is_known else body)

    origin.files["/pub/a"] = by_query
    for query in "signature=1", "signature=2", "expires=2030", "x-amz-version=2":
        assert content(ada.upload_data(f"{origin.url}/pub/a?{query}")).endswith(query.encode())
    first, again = (ada.upload_data(f"{origin.url}/pub/a?X-Amz-Signature={each}") for each in "12")
    assert first == again
    for options in {"each": [{"task": 1}]}, {}:
        spec, data = JobSpec(("true",), array=1), [f"{origin.url}/pub/a?id={{task}}"]
        assert "in `inputs`" in refusal(Code.INVALID, ada.submit, spec, data=data, **options)


def test_only_plain_chunks_are_taken_for_the_file(ada, origin, content):
    def chunked(handler):
        handler.begin(200, None, **{"Transfer-Encoding": coding})
        handler.wfile.write(b"2\r\nhi\r\n0\r\n\r\n")

    origin.files["/pub/a"], coding = chunked, "Chunked"
    assert content(ada.upload_data(f"{origin.url}/pub/a")) == b"hi"
    coding = "gzip, chunked"
    assert "transfer encoding" in refusal(Code.INVALID, ada.upload_data, f"{origin.url}/pub/a")


def test_an_s3_address_is_signed_here_and_the_pool_keeps_no_key(admin, ada, content, monkeypatch, tmp_path):
    with serving() as s3:
        settings = {"ENDPOINT_URL": s3.url, "ACCESS_KEY_ID": "HERKEY", "SECRET_ACCESS_KEY": "HERSECRET"}
        settings |= dict.fromkeys(("CONFIG_FILE", "SHARED_CREDENTIALS_FILE"), str(tmp_path / "none"))
        for name, value in settings.items():
            monkeypatch.setenv(f"AWS_{name}", value)
        s3.files["/lab/in/a%20%2Bb%3F"] = b"hello"
        assert "s3://lab/in/a" in refusal(Code.FORBIDDEN, ada.upload_data, "s3://lab/in/a +b?")
        assert admin.admin.allow_origin("s3://lab/in").prefix == f"{s3.url}/lab/in/"
        assert content(ada.data.put("one", "s3://lab/in/a +b?").bundle) == b"hello"
        admin.admin.remove_origin("s3://lab/in")
        assert "HERKEY" in s3.requests[0] and "HERSECRET" not in s3.requests[0]
    [broker] = tmp_path.parent.glob("api*[0-9]/broker")
    assert not any(b"HERKEY" in each.read_bytes() for each in broker.rglob("*") if each.is_file())


def test_a_small_addition_to_software_is_charged_for_what_is_new(admin, ada, tmp_path):
    (tmp_path / "library").write_bytes(OLD)
    admin.admin.set_user(ada.me().name, quota=10 * MB)
    first = ada.submit(TRUE, software=tmp_path)
    (tmp_path / "package").write_bytes(NEW[:100_000])
    ada.submit(TRUE, software=tmp_path)
    assert 100_000 < ada.me().used - len(OLD) < 110_000
    ada.cancel(first), ada.remove(first)
    assert 100_000 < ada.me().used - len(OLD) < 110_000
