"""A real broker fetches from real servers on loopback."""

import itertools
import random
import threading
import time
from contextlib import closing
from hashlib import md5, sha1, sha256

import pytest

from tests.origins import redirect, serving
from tidepool.broker.vault.etags import is_a_hash_of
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
    json = b'[\r\n{ "name":"a", "type":"file", "mtime":"Sun, 10 Jan 2027 22:00:00 GMT", "size":1 }\r\n]'
    for listing in json, b"[\r\n\r\n]", b'<?xml version="1.0"?>\r\n<list>\r\n</list>\r\n':
        origin.files["/pub/runs/"] = listing
        assert "is a folder" in refusal(Code.INVALID, ada.submit, TRUE, data=[f"{origin.url}/pub/runs"])
    origin.files["/pub/runs/"] = b'[{"name": "a", "dose": 1}]'
    assert ada.upload_data(f"{origin.url}/pub/runs")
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
        etag = {} if is_known else {"ETag": f'"{md5(body).hexdigest()}"'}
        handler.begin(304 if is_known else 200, 0 if is_known else len(body), **etag)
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


MONDAY, TUESDAY = (f"{day} Jan 2021 10:00:00 GMT" for day in ("Mon, 04", "Tue, 05"))


def answer(handler, body, status=200, most=None, **headers):
    handler.begin(status, len(body), **{name.replace("_", "-"): each for name, each in headers.items()})
    handler.close_connection = most is not None
    handler.wfile.write(body[:most])


@pytest.mark.parametrize(
    ("etag", "later", "says_range"),
    [('"1"', OLD, True), ('"1"', NEW, True), ('""', NEW, True), ('"1"', OLD, False)],
    ids=["same", "same etag", "empty etag", "unlabelled"],
)
def test_a_range_that_comes_with_200_is_not_the_whole(ada, origin, content, etag, later, says_range):
    def afterwards(handler):
        first, _, last = handler.headers.get("Range", "0-").removeprefix("bytes=").partition("-")
        first, last = int(first), int(last or len(later) - 1)
        span = {"Content_Range": f"bytes {first}-{last}/{len(later)}"} if says_range else {}
        time = TUESDAY if later is NEW and etag != '""' else MONDAY
        headers = span if handler.headers["Range"] else {}
        answer(handler, later[first : last + 1], ETag=etag, Last_Modified=time, **headers)

    def breaking(handler):
        origin.files["/pub/a"] = afterwards
        answer(handler, OLD, most=5 * MB, ETag=etag, Last_Modified=MONDAY)

    origin.files["/pub/a"] = breaking
    assert content(ada.upload_data(f"{origin.url}/pub/a")) == later


@pytest.mark.parametrize("status", [200, 206])
def test_a_part_that_nobody_asked_for_is_refused(ada, origin, status):
    origin.files["/pub/a"] = lambda handler: answer(handler, b"12", status, Content_Range="bytes 0-1/9")
    assert "only a part" in refusal(Code.INVALID, ada.upload_data, f"{origin.url}/pub/a")


@pytest.mark.parametrize(
    ("etag", "times"),
    [('""', (MONDAY, MONDAY)), ('"0"', (MONDAY, TUESDAY)), ('"0"', (None, None))],
    ids=["empty", "constant", "within a second"],
)
def test_an_etag_that_hides_a_change_keeps_no_old_file(ada, origin, content, etag, times):
    def serve(handler):
        if handler.headers["If-None-Match"] == etag:
            return answer(handler, b"", 304, ETag=etag)
        handler.date_time_string = lambda: TUESDAY if day is None else "Sat, 09 Jan 2021 10:00:00 GMT"
        return answer(handler, body, ETag=etag, Last_Modified=day or TUESDAY)

    origin.files["/pub/a"] = serve
    for body, day in zip((b"old", b"new"), times, strict=True):  # noqa: B007
        assert content(ada.upload_data(f"{origin.url}/pub/a")) == body


def test_a_file_that_is_written_over_during_its_download_is_fetched_again(ada, origin, content):
    def torn(handler):
        origin.files["/pub/a"] = lambda handler: answer(handler, b"new new", Last_Modified=TUESDAY)
        answer(handler, b"old new", Last_Modified=MONDAY)

    origin.files["/pub/a"] = torn
    assert content(ada.upload_data(f"{origin.url}/pub/a")) == b"new new"
    days = itertools.cycle((MONDAY, TUESDAY))
    origin.files["/pub/a"] = lambda handler: answer(handler, b"mirrored", Last_Modified=next(days))
    assert content(ada.upload_data(f"{origin.url}/pub/a")) == b"mirrored"


def test_a_web_page_does_not_pass_for_the_file(ada, origin, content):
    def page(handler):
        answer(handler, b"<!DOCTYPE html><form>", Content_Type="text/html", Set_Cookie="a" * 9000)

    origin.files = {"/pub/a": redirect("login?then=a"), "/pub/login": page, "/pub/b.csv": page}
    origin.files["/pub/c.csv"] = lambda handler: answer(handler, b"1,2", Content_Type="text/html")
    for name in "a", "b.csv":
        assert "sign in" in refusal(Code.INVALID, ada.upload_data, f"{origin.url}/pub/{name}")
    assert content(ada.upload_data(f"{origin.url}/pub/login")).endswith(b"<form>")
    assert content(ada.upload_data(f"{origin.url}/pub/c.csv")) == b"1,2"


def test_a_garbled_chunk_and_a_pause_that_is_asked_for_end_in_the_file(ada, origin, content):
    def garbled(handler):
        origin.files["/pub/a"] = busy
        handler.begin(200, None, **{"Transfer-Encoding": "chunked"})
        handler.wfile.write(b"2\r\nhi\r\n")
        time.sleep(0.3)
        handler.wfile.write(b"HTTP/1.1 500 Internal Server Error\r\n\r\n")

    def busy(handler):
        asked.append(time.monotonic())
        answer(handler, b"whole", 200 if asked[1:] else 429, Retry_After="2")

    origin.files["/pub/a"], asked = garbled, []
    assert content(ada.upload_data(f"{origin.url}/pub/a")) == b"whole"
    assert asked[1] - asked[0] >= 2


@pytest.fixture
def s3(admin, monkeypatch, tmp_path):
    with serving() as server:
        settings = {"ENDPOINT_URL": server.url, "ACCESS_KEY_ID": "K", "SECRET_ACCESS_KEY": "S"}
        settings |= dict.fromkeys(("CONFIG_FILE", "SHARED_CREDENTIALS_FILE"), str(tmp_path / "none"))
        for name, value in (settings | {"REGION": "eu-west-1", "DEFAULT_REGION": "us-east-2"}).items():
            monkeypatch.setenv(f"AWS_{name}", value)
        admin.admin.allow_origin("s3://lab")
        yield server
        admin.admin.remove_origin("s3://lab")


def test_an_s3_folder_is_not_an_empty_file(ada, s3, content):
    def serve(handler):
        if handler.command == "GET":
            signatures.add(handler.path)
        elif handler.path in signatures:
            return answer(handler, b"", 403)
        return answer(
            handler, b"", 404 if handler.command == "HEAD" and "reads" in handler.path else 200, ETag='""'
        )

    s3.files, signatures = {"/lab/reads": serve, "/lab/empty": serve}, set()
    assert "is a folder" in refusal(Code.INVALID, ada.upload_data, "s3://lab/reads")
    assert content(ada.upload_data("s3://lab/empty")) == b""


def test_an_address_is_signed_for_the_region_that_the_aws_command_reads(ada, s3):
    s3.files["/lab/a"] = b"a"
    ada.upload_data("s3://lab/a")
    assert "%2Feu-west-1%2F" in s3.requests[0]


def test_a_download_goes_on_with_the_latest_signature(ada, s3, content):
    def expiring(handler):
        first = handler.path
        s3.files["/lab/a"] = lambda later: later.serve(None if later.path == first else b"a")
        answer(handler, b"", 503, Retry_After="4")

    s3.files["/lab/a"] = expiring
    assert content(ada.upload_data("s3://lab/a")) == b"a"


def test_what_has_been_fetched_is_renewed_while_the_rest_arrives(ada, origin, monkeypatch):
    def spy(transport, method, path, *arguments, **options):
        if path.startswith("/vault/fetched/"):
            renewed.set()
        return request(transport, method, path, *arguments, **options)

    request, renewed = Transport.request, threading.Event()
    monkeypatch.setattr(Transport, "request", spy)
    monkeypatch.setattr("tidepool.client.renewal.RENEW_SECONDS", 0)
    origin.files = {"/pub/a": b"a", "/pub/b": lambda it: it.serve(b"b" if renewed.wait(30) else None)}
    assert ada.submit(TRUE, data=[f"{origin.url}/pub/{name}" for name in "ab"])


def test_a_scripts_export_is_a_file_however_it_is_labelled_and_dated(ada, origin, content):
    def export(handler):
        began = handler.date_time_string()
        time.sleep(1.1)
        answer(handler, b"a,%f" % time.time(), Content_Type="text/html", Last_Modified=began)

    origin.files = {"/pub/a.csv": redirect("get.php?id=3"), "/pub/get.php": export}
    assert content(ada.upload_data(f"{origin.url}/pub/a.csv")).startswith(b"a,")


def test_a_file_that_keeps_its_etag_time_and_length_is_fetched_again(ada, origin, content):
    def serve(handler):
        is_same = handler.headers["If-None-Match"] == '"1"'
        answer(handler, b"" if is_same else body, 304 if is_same else 200, ETag='"1"', Last_Modified=MONDAY)

    origin.files["/pub/a"] = serve
    for body in (b"old", b"new"):
        assert content(ada.upload_data(f"{origin.url}/pub/a")) == body


def test_only_an_etag_that_is_the_files_hash_spares_a_download(tmp_path):
    (file := tmp_path / "file").write_bytes(body := OLD[: 6 << 20])
    parts = b"".join(md5(part).digest() for part in (body[: 5 << 20], body[5 << 20 :]))
    hashes = [each(body).hexdigest() for each in (md5, sha1, sha256)]
    for etag in *hashes, f"md5:{hashes[0].upper()}", f"{md5(parts).hexdigest()}-2":
        assert is_a_hash_of(f'"{etag}"', file), etag
    for etag in "5ff2e720-600000", "0" * 32 + "-1", "0" * 32, hashes[0][:8], f"{hashes[0]}-9999":
        assert not is_a_hash_of(f'"{etag}"', file), etag


def served_as_a_page(origin, name, page):
    origin.files[f"/pub/{name}"] = lambda handler: answer(handler, page, Content_Type="text/html")
    return f"{origin.url}/pub/{name}"


def test_a_sign_in_page_under_the_files_own_name_is_refused(ada, origin, content):
    for page in b"<form>", b"<title>Lab: Sign in</title>", b"<input type='password'>":
        for name in "a", "get.php":
            address = served_as_a_page(origin, name, b"<!DOCTYPE html>" + page)
            assert "sign in" in refusal(Code.INVALID, ada.upload_data, address)
    wanted = b'<html><title>Cataloging</title><form role="search"></form><a>Log in</a>'
    assert content(ada.upload_data(served_as_a_page(origin, "article", wanted))) == wanted


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="10402: it may be a page that is wanted")
def test_a_sign_in_page_that_only_a_script_draws_is_refused(ada, origin):
    page = b'<!DOCTYPE html><script src="app.js"></script>'
    refusal(Code.INVALID, ada.upload_data, served_as_a_page(origin, "a", page))
