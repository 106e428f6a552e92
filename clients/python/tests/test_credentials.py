"""When Credentials reads its files."""

import ssl
from pathlib import Path
from unittest import mock

import pytest

import lockcell


def test_only_new_or_changed_files_are_read(tmp_path: Path) -> None:
    path = tmp_path / "all.pem"
    path.write_text("first")
    with (
        mock.patch("lockcell._credentials.time", create=True) as clock,
        mock.patch.object(lockcell.Credentials, "_create_context", side_effect=object),
        mock.patch.object(lockcell.Credentials, "_read_files", side_effect=path.read_bytes) as read_files,
    ):
        clock.time.return_value = path.stat().st_ctime
        credentials = lockcell.Credentials(path, path, path)
        first_context = credentials.get_context()
        assert read_files.call_count == 2

        clock.time.return_value += 3600
        assert all(credentials.get_context() is first_context for _ in range(10))
        assert read_files.call_count == 3

        path.unlink()
        assert credentials.get_context() is first_context
        path.write_text("second")
        assert credentials.get_context() is not first_context


def test_refusal_is_final_only_for_the_current_files(tmp_path: Path) -> None:
    path = tmp_path / "all.pem"
    path.write_text("first")
    previous_context, current_context = (ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT) for _ in range(2))
    refusal = ssl.SSLError()
    refusal.reason = "TLSV1_ALERT_UNKNOWN_CA"

    def complete_renewal_and_refuse(*_: object) -> None:
        path.write_text("second")
        credentials.get_context()  # Another thread can reload the files before the refusal arrives.
        raise refusal

    with (
        mock.patch("lockcell.Credentials._create_context", side_effect=[previous_context, current_context]),
        mock.patch("lockcell._endpoint.Dialer.connect"),
        mock.patch("lockcell._endpoint.Connection", autospec=True) as create_connection,
    ):
        connection = create_connection.return_value
        connection.send_request.side_effect = complete_renewal_and_refuse
        credentials = lockcell.Credentials(path, path, path)
        path.unlink()
        with (
            lockcell.Client(["127.0.0.1:1"], credentials=credentials) as client,
            pytest.raises(lockcell.UnauthenticatedError),
        ):
            client.get("/a")
    contexts = [call.args[0] for call in connection.start_tls.call_args_list]
    assert contexts == [previous_context, current_context]
