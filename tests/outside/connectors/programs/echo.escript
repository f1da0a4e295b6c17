#!/usr/bin/env escript
%%! -noinput +S 2
%% An echo server that peels each association off to a process of its own, as OTP's diameter_sctp does.
-mode(compile).
-include_lib("kernel/include/inet_sctp.hrl").
main(_) ->
    {ok, Door} = gen_sctp:open([{port, 5000}, {active, false}, {buffer, 200000}, binary]),
    ok = gen_sctp:listen(Door, true),
    accept(Door).
accept(Door) ->
    case gen_sctp:recv(Door) of
        {ok, {_, _, _, #sctp_assoc_change{state = comm_up, assoc_id = Id}}} ->
            case gen_sctp:peeloff(Door, Id) of
                {ok, Own} ->
                    Server = spawn(fun() -> receive go -> serve(Own) end end),
                    gen_sctp:controlling_process(Own, Server), Server ! go;
                Error -> io:format(standard_error, "peeloff ~p~n", [Error])
            end;
        {ok, {_, _, [#sctp_sndrcvinfo{assoc_id = Id, stream = Stream}], Bytes}} when is_binary(Bytes) ->
            send(Door, Id, Stream, Bytes);
        _ -> ok
    end,
    accept(Door).
serve(Own) ->
    case gen_sctp:recv(Own) of
        {ok, {_, _, [#sctp_sndrcvinfo{assoc_id = Id, stream = Stream}], Bytes}} when is_binary(Bytes) ->
            send(Own, Id, Stream, Bytes), serve(Own);
        {ok, {_, _, _, #sctp_assoc_change{state = State}}} when State /= comm_up -> gen_sctp:close(Own);
        {ok, _} -> serve(Own);
        _ -> gen_sctp:close(Own)
    end.
send(Socket, Id, Stream, Bytes) ->
    case gen_sctp:send(Socket, Id, Stream, Bytes) of
        {error, eagain} -> timer:sleep(2), send(Socket, Id, Stream, Bytes);
        _ -> ok
    end.
