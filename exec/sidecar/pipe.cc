#include "sidecar/pipe.h"

#include <poll.h>
#include <sys/mman.h>

namespace hitless::exec {
namespace {

constexpr size_t kReadsAtOnce = 32;

void Discard(int programs_end) {
  for (char first = 0; recv(programs_end, &first, 1, MSG_DONTWAIT) > 0;) {
  }
}

void SizeBuffer(int end) {
  const int half = kSocketBuffer / 2;  // The kernel doubles it.
  setsockopt(end, SOL_SOCKET, SO_SNDBUF, &half, sizeof half);
}

struct Room {
  Outbound header;
  std::array<uint8_t, kMaxInline> bytes;
  std::array<iovec, 2> pieces;
  Enclosure enclosure;
};

std::optional<Write> Unwrap(const Room& room, const mmsghdr& record) {
  const Descriptor file(Enclosure::Of(record.msg_hdr));
  const size_t size = room.header.size, inline_size = std::min(size, kMaxInline);
  if (record.msg_len < sizeof(Outbound) + inline_size || room.header.version != kChannelVersion || size > kMaxMessage) {
    return std::nullopt;
  }
  Write write{room.header.info, {room.bytes.begin(), room.bytes.begin() + inline_size}, room.header.step};
  write.by_address = room.header.by_address != 0;
  write.payload.resize(size);
  const auto rest = static_cast<ssize_t>(size - inline_size);
  if (rest != 0 && pread(file.get(), &write.payload[inline_size], rest, 0) != rest) return std::nullopt;
  return write;
}

}  // namespace

Pipe::Pipe(Commons& commons, uint32_t index, Descriptor ours)
    : commons_(&commons), slot_(&commons.sockets[index]), backlog_(&commons.backlogs[index]), ours_(std::move(ours)) {
  SizeBuffer(ours_.get());
  backlog_->Reset(slot_->cookie);
}

void Pipe::AddToBacklog() {
  backlog_->Add();
  ++commons_->feeds;
}

bool Pipe::Prepare(SocketSlot& slot, bool writable, int programs_end) {
  SizeBuffer(programs_end);
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  if (getsockopt(programs_end, SOL_SOCKET, SO_COOKIE, &cookie, &size) != 0) return false;
  if (!writable && !Plug(programs_end, sendmsg)) return false;

  std::construct_at(&slot);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&slot.reading, &attributes);
  slot.cookie = cookie;
  return true;
}

Pipe::Fed Pipe::Feed(size_t most_messages, bool takes_suspects) {
  Fed fed;
  for (; written_ < records_.size(); ++written_) {
    Record& record = records_[written_];
    if (record.is_message() && (fed.messages == most_messages || (record.is_suspect && !takes_suspects))) break;
    if (record.role == Record::Role::kEnd) {
      AddToBacklog();
      shutdown(ours_.get(), SHUT_WR);
    } else if (record.role != Record::Role::kSilent && !Transmit(record)) {
      fed.is_full = true;
      break;
    }
    fed.messages += record.is_message() ? 1 : 0;
  }
  return fed;
}

// The program may have finished it since, and that must not hide it.
const Record* Pipe::begun() const {
  if (written_ == 0 || !records_.front().is_message()) return nullptr;
  const bool is_begun = slot_->offset != 0 || slot_->peeked || records_.front().header.serial <= slot_->last_read;
  return is_begun ? &records_.front() : nullptr;
}

size_t Pipe::MoveAhead(const std::function<bool(const Record&)>& which) {
  std::vector<Record> others;
  size_t next = written_, messages = 0;
  for (size_t i = written_; i < records_.size(); ++i) {
    const bool begun = i == 0 && slot_->offset != 0 && records_[i].role == Record::Role::kLive;  // before a peel-off
    if (!which(records_[i]) && !begun) {
      others.push_back(std::move(records_[i]));
      continue;
    }
    messages += records_[i].is_message() ? 1 : 0;
    if (next != i) records_[next] = std::move(records_[i]);
    ++next;
  }
  std::ranges::move(others, records_.begin() + static_cast<ptrdiff_t>(next));
  return messages;
}

bool Pipe::TakeBackBacklog(const std::function<void()>& settle) {
  if (backlog_is_back_) return true;
  Trim trim = slot_->trim;
  settle();  // after that look, so that it has the read which came before the trim
  const auto is_plain = [](const Record& record) {
    return record.is_message() || record.role == Record::Role::kSilent;
  };
  if (trim == Trim::kDone) {
    written_ = 0;
    backlog_is_back_ = true;
  } else if (trim != Trim::kBegun && written_ == 0) {
    backlog_is_back_ = slot_->trim.compare_exchange_strong(trim, Trim::kNone);
  } else if (trim == Trim::kNone) {
    // The program would see the end of an association before its messages, or miss a notification.
    backlog_is_back_ = !std::all_of(records_.begin(), records_.begin() + static_cast<ptrdiff_t>(written_), is_plain);
    if (!backlog_is_back_) slot_->trim = Trim::kAsked;
  }
  return backlog_is_back_;
}

bool Pipe::Transmit(Record& record) {
  if (record.role == Record::Role::kFailure && record.header.kind != Inbound::Kind::kWake) {
    record.header.kind = Inbound::Kind::kWake;
    if (record.error != 0) slot_->error = record.error;
    slot_->early_error = 0;
    slot_->idle = true;
    if (record.error == 0 && slot_->sleepers == 0) return true;  // There is nothing for poll to report.
  }
  record.header.serial = ++commons_->last_serial;
  record.header.size = record.payload.size();
  // A peel-off writes the record anew that the program has begun.
  if (written_ == 0 && (slot_->offset != 0 || slot_->peeked)) slot_->last_begun = record.header.serial;
  const size_t inline_size = std::min(record.payload.size(), kMaxInline);
  iovec pieces[] = {{&record.header, sizeof record.header}, {record.payload.data(), inline_size}};
  msghdr message{.msg_iov = pieces, .msg_iovlen = 2};
  Descriptor file;
  Enclosure enclosure;
  if (const auto rest = static_cast<ssize_t>(record.payload.size() - inline_size); rest != 0) {
    file = Descriptor(memfd_create("sctp-message", MFD_CLOEXEC));
    if (write(file.get(), &record.payload[inline_size], rest) != rest) return false;
    enclosure.Enclose(message, file.get());
  }
  const bool is_plain = record.header.kind == Inbound::Kind::kMessage && !file;
  const uint32_t largest = slot_->last_read == last_serial_ ? 0 : slot_->largest.load();
  slot_->largest.store(std::max(largest, is_plain ? record.header.size : SocketSlot::kMixed),
                       std::memory_order_release);
  AddToBacklog();
  if (sendmsg(ours_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
    backlog_->Remove();
    return false;
  }
  ++slot_->records;
  last_serial_ = record.header.serial;
  return true;
}

std::optional<Record> Pipe::TakeRead() {
  if (written_ == 0) return std::nullopt;
  const Record& oldest = records_.front();
  const bool to_be_read = oldest.role == Record::Role::kLive || oldest.role == Record::Role::kReplayed;
  if (to_be_read && oldest.header.serial > slot_->last_read) return std::nullopt;
  std::optional<Record> record = std::move(records_.front());
  records_.pop_front();
  --written_;
  return record;
}

std::deque<Record> Pipe::Recall(int programs_end) {
  slot_->records = 0;
  Discard(programs_end);
  return TakeAll();
}

std::deque<Record> Pipe::TakeAll() {
  written_ = 0;
  return std::exchange(records_, {});
}

void Pipe::Silence(const std::function<bool(const Record&)>& which) {
  for (size_t i = 0; i < records_.size(); ++i) {
    const bool can_be_kept = i >= written_ || records_[i].header.serial <= slot_->withheld_through;
    const bool is_read = i < written_ && records_[i].header.serial <= slot_->last_read;
    if (can_be_kept && !is_read && which(records_[i])) records_[i].role = Record::Role::kSilent;
  }
}

Pipe::Reading Pipe::Read(const std::function<void(Write)>& take) {
  static std::array<Room, kReadsAtOnce> rooms;
  std::array<mmsghdr, kReadsAtOnce> records;
  for (size_t i = 0; i < kReadsAtOnce; ++i) {
    Room& room = rooms[i];
    room.pieces = {{{&room.header, sizeof room.header}, {room.bytes.data(), room.bytes.size()}}};
    records[i] = {{.msg_iov = room.pieces.data(), .msg_iovlen = room.pieces.size()}};
    room.enclosure.Expect(records[i].msg_hdr);
  }
  const int count = recvmmsg(ours_.get(), records.data(), kReadsAtOnce, MSG_DONTWAIT | MSG_CMSG_CLOEXEC, nullptr);
  // A program that closes with unread records is reported first, and what it wrote follows.
  if (count < 0) return errno == ECONNRESET ? Reading::kMore : Reading::kDrained;
  bool garbled = false;
  size_t done = 0;
  for (; done < static_cast<size_t>(count) && records[done].msg_len != 0; ++done) {
    std::optional<Write> write = Unwrap(rooms[done], records[done]);
    garbled = garbled || !write;
    if (!garbled && (!write->payload.empty() || write->info.sinfo_flags != 0)) take(*std::move(write));
  }
  return garbled ? Reading::kGarbled : done == kReadsAtOnce ? Reading::kMore : Reading::kDrained;
}

bool Pipe::IsHungUp() const {
  pollfd watch{ours_.get(), POLLRDHUP};
  return poll(&watch, 1, 0) > 0;
}

void Pipe::Announce() {
  const Inbound arrival{.kind = Inbound::Kind::kArrival};
  AddToBacklog();
  send(ours_.get(), &arrival, sizeof arrival, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void Pipe::Retract(int programs_end) { Discard(programs_end); }

}  // namespace hitless::exec
