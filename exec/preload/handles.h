#pragma once

#include <optional>
#include <span>

#include "channel.h"
#include "preload/jumps.h"

// Which of the program's descriptors are SCTP sockets, and how to ask the sidecar about them.
namespace hitless::exec {

struct Handle {
  mutable int descriptor = -1;
  uint32_t index = 0;
  uint64_t cookie = 0;
  CallStart call;

  SocketSlot& slot() const;
  // Another thread may close the descriptor during a wait, and its number may be reused. The handle then turns to the
  // copy that its call has been given, if there was a descriptor to spare.
  bool IsCurrent() const;
  bool IsHungUp() const;  // by the sidecar
};

bool HasSidecar();
bool HasCommons();
Commons& TheCommons();  // once there is a Handle

std::optional<Handle> Find(int descriptor);
bool Belongs(const Handle& handle, sctp_assoc_t id);
bool HasOnlyErrorLeft(int descriptor);  // It is a socket of ours that has failed, with nothing more to read.
bool HasSocket(bool inheritable);       // any at all, or any that outlasts an exec
int HighestDescriptor();                // No higher one has ever been a socket of ours.
void NoteCopy(int from, int to);
// For a descriptor that was inherited, or came from another process.
void NoteIfOurs(int descriptor);

struct Question {
  Call call = Call::kAttach;
  int first = 0;
  int second = 0;
  std::span<const std::byte> argument;
  std::span<std::byte> room;  // for the answer's bytes
  int enclosure = -1;
  bool brings_socket = false;  // Then the connection itself is enclosed first, and becomes that socket.
  bool is_news = false;        // It needs no answer. Call::kAwaitInput gets the connection instead.
  bool interruptible = false;  // it waits for the peer, so signals, cancellation and SO_SNDTIMEO apply
};

struct Answer {
  Reply reply;
  size_t size = 0;
  Owned enclosure;

  Result result() const { return reply.error != 0 ? -reply.error : reply.value; }
};

Answer Ask(const Handle& handle, const Question& question);
// For a call that makes a socket. `flags` are SOCK_NONBLOCK and SOCK_CLOEXEC. Returns its descriptor.
Result TakeSocket(Answer answer, int flags);
void Report(ProcessNews news);  // if there is a sidecar. It leaves errno as it is.
// Has the sidecar log a sentence, unless it has done so before.
void Complain(const char* sentence);

}  // namespace hitless::exec
