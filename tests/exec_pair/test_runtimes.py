"""Java's and Erlang's own SCTP interfaces, unchanged."""

import hitless
import pytest
from lab import BY_ECHO
from test_out_of_reach import wrapped
from test_under_load import strike

JAVA = """
import com.sun.nio.sctp.*;
import java.nio.ByteBuffer;
class Echo {
  public static void main(String[] words) throws Exception {
    var door = SctpServerChannel.open().bind(new java.net.InetSocketAddress(Integer.parseInt(words[0])));
    SctpChannel ours = door.accept();
    ByteBuffer bytes = ByteBuffer.allocateDirect(2000);
    for (MessageInfo info; (info = ours.receive(bytes.clear(), null, null)).bytes() >= 0; )
      ours.send(bytes.flip(), MessageInfo.createOutgoing(null, info.streamNumber()));
  }
}
"""
ERLANG = """
%%! -noinput
-include_lib("kernel/include/inet_sctp.hrl").
main([Port]) ->
    {ok, Door} = gen_sctp:open([{port, list_to_integer(Port)}, {active, true}, binary]),
    ok = gen_sctp:listen(Door, true),
    serve(Door).
serve(Door) ->
    receive
        {sctp, _, _, _, {[#sctp_sndrcvinfo{assoc_id = Id, stream = Stream}], Bytes}} when is_binary(Bytes) ->
            ok = gen_sctp:send(Door, Id, Stream, Bytes);
        _ -> ok
    end,
    serve(Door).
"""
RUNTIMES = {"java": (JAVA, "java -XX:-UsePerfData --source 17"), "erlang": (ERLANG, "escript")}


@pytest.mark.parametrize("runtime", RUNTIMES)
def test_each_message_is_answered_once_through_a_takeover_and_a_restart(run, peer, port, lab, aside, tmp_path, runtime):
    source, command = RUNTIMES[runtime]
    (tmp_path / "echo").write_text(source)
    echo = wrapped(tmp_path, f"exec {command} {tmp_path}/echo $1")
    program, association = run(echo, *BY_ECHO, "--finish-within", 10), peer.connect(port)
    sent = []
    for fault in "takeover", "stop":
        for _ in range(200):
            sent.append(b"%d" % len(sent))
            peer.send(association, sent[-1], stream=1)
        strike(lab, fault, program)
    run(echo)
    assert peer.await_last(sent[-1]) == sent
    peer.send(association, b"the end", stream=1)
    assert peer.await_last(b"the end")[:-1] == sent
    assert aside.payloads() == []
    assert {each.stream for each in peer.of(hitless.Message)} == {1}
    assert "waits for the pair" not in program.log() and not peer.of(hitless.Down)
