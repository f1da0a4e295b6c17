// A program for SCTP sockets, to be run under `hitless exec --finished-by call`.
// It answers M3UA's ASP Up, and then every message.
// With style=threads each association has a socket and a thread. With style=loop one thread reads a one-to-many socket,
// and puts each message by for a while; other threads answer. SIGUSR1 is a crash.
// With style=mapped it is as with threads, but has a shared mapping, and so effects that cannot be seen.
// With style=ledger it is as with threads, but writes each message's id to a file before it answers.
//   socket_app log= control= seed= life= style=threads|loop|mapped|ledger [size=] [unordered=]
#include <arpa/inet.h>
#include <netinet/sctp.h>
#include <poll.h>
#include <sys/syscall.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <semaphore>
#include <thread>
#include <vector>

#include "common.h"

extern "C" [[gnu::weak]] uint64_t hitless_last_read();
extern "C" [[gnu::weak]] void hitless_done(uint64_t read);

namespace {

constexpr int kAnswerers = 64, kMostPutBy = 1024;
constexpr uint64_t kPutByNs = 60'000'000;

int log_file, ending_file;  // the same file, with an offset each
int ledger = -1;
std::mutex logging;
std::atomic<uint64_t> next_id;

// The log must be no effect of the program, or the commits that are to be tested would wait for it. So it is not
// mapped, and its writes bear the mark of exec/own_call.h.
void Put(int file, size_t offset, const auto& value) {
  constexpr uint64_t kOwnCallMark = uint64_t{0x48584f43} << 32;
  lseek(file, offset, SEEK_SET);
  if (syscall(SYS_write, kOwnCallMark | file, &value, sizeof value) != sizeof value) _exit(2);
}

// Returns its index.
uint64_t Add(Record r) {
  static uint64_t count;
  const std::lock_guard lock(logging);
  if (!r.time) r.time = Now();
  Put(log_file, ++count * sizeof r, r);
  Put(log_file, offsetof(Record, id), count);
  return count;
}

void Rewrite(uint64_t index, const Record& r) {
  const std::lock_guard lock(logging);
  Put(log_file, index * sizeof r, r);
}

struct Request {
  int socket;
  sctp_assoc_t association;
  Record read;
  uint64_t number = hitless_last_read();
};

uint32_t ConnOf(const sockaddr_in& peer) { return (ntohl(peer.sin_addr.s_addr) & 0xff) << 16 | ntohs(peer.sin_port); }

bool Send(const Request& request, const std::string& message, uint16_t stream, uint32_t protocol, uint16_t flags = 0) {
  const sctp_sndrcvinfo info{.sinfo_stream = uint16_t(stream & ~kUnordered),
                             .sinfo_flags = uint16_t(flags | (stream & kUnordered ? SCTP_UNORDERED : 0)),
                             .sinfo_ppid = htonl(protocol),
                             .sinfo_assoc_id = request.association};
  return sctp_send(request.socket, message.data(), message.size(), &info, MSG_NOSIGNAL) >= 0;
}

void Answer(const Request& request, bool one_to_many) {
  const Record& read = request.read;
  if (const uint64_t began = Now(); ledger >= 0 && write(ledger, &read.id, sizeof read.id) > 0)
    Add({.time = began, .type = kEffect});
  const uint64_t id = ++next_id;
  const std::string answer = MakeMessage(id, read.aux, DrawSize());
  Record sent = Describe(kSend, read.conn, read.stream, Protocol(id), answer.data(), answer.size());
  sent.name = read.id;
  sent.time = Now();
  const uint64_t index = Add(sent);  // first, in case this process is killed
  sent.flags = Send(request, answer, read.stream, Protocol(id)) ? kSendAccepted : kSendRefused;
  hitless_done(request.number);
  sent.aux = Now();
  Rewrite(index, sent);
  // The peer closes even churning ports, and the program odd ones.
  if ((read.conn & 0xffff) < kChurnPorts || read.conn % 2 == 0 || drand48() > .1) return;
  one_to_many ? Send(request, "", 0, 0, SCTP_EOF) : shutdown(request.socket, SHUT_WR);
}

// Returns false at the end.
bool Read(int socket, std::vector<char>& buffer, auto&& on_request) {
  iovec piece{buffer.data(), buffer.size()};
  sockaddr_in from{};
  alignas(cmsghdr) char ancillary[CMSG_SPACE(sizeof(sctp_sndrcvinfo))] = {};
  msghdr header{&from, sizeof from, &piece, 1, ancillary, sizeof ancillary};
  const ssize_t size = recvmsg(socket, &header, 0);
  if (size <= 0) return size < 0 && errno == EINTR;
  if (header.msg_flags & MSG_NOTIFICATION) {
    const auto& failed = *reinterpret_cast<sctp_send_failed*>(buffer.data());
    Add(Describe(kSendFailed, ConnOf(from), 0, ntohl(failed.ssf_info.sinfo_ppid), failed.ssf_data,
                 size - sizeof failed));
    return true;
  }
  const auto& info = *reinterpret_cast<sctp_sndrcvinfo*>(CMSG_DATA(reinterpret_cast<cmsghdr*>(ancillary)));
  const uint16_t stream = info.sinfo_stream | (info.sinfo_flags & SCTP_UNORDERED ? kUnordered : 0);
  Request request{socket, info.sinfo_assoc_id,
                  Describe(kReceive, ConnOf(from), stream, ntohl(info.sinfo_ppid), buffer.data(), size)};
  if (std::string_view(buffer.data(), size) == kAspUp) {
    Add({.conn = request.read.conn, .type = kOpening});
    Send(request, std::string(kAspUpAck), 0, kM3ua);
  } else {
    request.read.name = request.read.id;
    request.read.time = Now();
    Add(request.read);
    on_request(request);
  }
  return true;
}

int Listen(int type) {
  const int door = socket(AF_INET, type, IPPROTO_SCTP);
  const sctp_event_subscribe events{.sctp_data_io_event = 1, .sctp_send_failure_event = 1};
  const sctp_initmsg streams{kStreams, kStreams};
  const sockaddr_in any{AF_INET, htons(kSctpPort)};
  if (setsockopt(door, IPPROTO_SCTP, SCTP_EVENTS, &events, sizeof events) ||
      setsockopt(door, IPPROTO_SCTP, SCTP_INITMSG, &streams, sizeof streams) ||
      bind(door, reinterpret_cast<const sockaddr*>(&any), sizeof any) || listen(door, 1000)) {
    perror("listen"), _exit(2);
  }
  return door;
}

void ServeWithThreads() {
  for (const int door = Listen(SOCK_STREAM);;) {
    const int ours = accept(door, nullptr, nullptr);
    if (ours < 0) continue;
    std::thread([ours] {
      std::vector<char> buffer(2 * kMaxSize);
      while (Read(ours, buffer, [](const Request& request) { Answer(request, false); })) {
      }
      close(ours);
    }).detach();
  }
}

void ServeWithLoop() {
  static struct Answerer {
    std::mutex mutex;
    std::condition_variable has_work;
    std::deque<Request> requests;
  } answerers[kAnswerers];
  static std::counting_semaphore room(kMostPutBy);
  for (Answerer& each : answerers) {
    std::thread([&each] {
      for (;; room.release()) {
        std::unique_lock lock(each.mutex);
        each.has_work.wait(lock, [&] { return !each.requests.empty(); });
        const Request request = each.requests.front();
        each.requests.pop_front();
        lock.unlock();
        if (const int64_t left = request.read.time + kPutByNs - Now(); left > 0) usleep(left / 1000);
        Answer(request, true);
      }
    }).detach();
  }
  std::vector<char> buffer(2 * kMaxSize);
  for (pollfd door{Listen(SOCK_SEQPACKET), POLLIN};;) {
    poll(&door, 1, -1);
    Read(door.fd, buffer, [](const Request& request) {
      room.acquire();
      Answerer& answerer = answerers[request.association % kAnswerers];
      const std::lock_guard lock(answerer.mutex);
      answerer.requests.push_back(request);
      answerer.has_work.notify_one();
    });
  }
}

// The log's first record says how this life has ended.
void End(int signal) {
  Put(ending_file, sizeof(Record) + offsetof(Record, aux), uint64_t{signal == SIGTERM ? kStopped : kCrashed});
  signal == SIGTERM ? _exit(0) : void(raise(SIGKILL));
}

}  // namespace

int main(int, char** argv) {
  arguments = argv;
  for (int* file : {&log_file, &ending_file}) *file = open(Option("log").c_str(), O_WRONLY | O_CREAT, 0644);
  if (Option("style") == "mapped") Map(Option("control"), 4096);
  if (Option("style") == "ledger") ledger = open("ledger", O_WRONLY | O_CREAT | O_APPEND, 0644);
  srand48(Number("seed"));
  next_id = uint64_t(1000 + Number("life")) << 40;
  Add({.aux = kVanished, .type = kResumed});
  signal(SIGTERM, End), signal(SIGUSR1, End);
  Option("style") == "loop" ? ServeWithLoop() : ServeWithThreads();
}
