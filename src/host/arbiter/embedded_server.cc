#include "host/arbiter/embedded_server.h"

#include <fmt/core.h>
#include <poll.h>

#include "host/arbiter/embedded_database.h"
#include "host/arbiter/embedded_protocol.h"
#include "host/arbiter/record_json.h"
#include "host/system/errors.h"
#include "host/system/file_descriptor.h"

namespace hitless::host::arbiter {
namespace {

constexpr int kMaxBatch = 256;
constexpr int kReceiveBuffer = 4 * kMiB;

class Server : public EmbeddedServer {
 public:
  Server(ServerConfig config, EventLog& log, EmbeddedDatabase database, FileDescriptor socket)
      : config_(std::move(config)), log_(log), database_(std::move(database)), socket_(std::move(socket)) {}

  absl::Status Run(int stop) override {
    for (;;) {
      std::array<pollfd, 2> watched = {{{stop, POLLIN}, {socket_.get(), POLLIN}}};
      if (poll(watched.data(), watched.size(), -1) < 0 && errno != EINTR) return SystemError("wait for requests");
      if (watched[0].revents) return absl::OkStatus();
      if (absl::Status status = ServeBatch(); !status.ok()) return status;
    }
  }

 private:
  struct Reply {
    SocketAddress to;
    Bytes datagram;
    std::string swap_line;
  };

  // All that came during the last sync shares the next one, so many pairs failing together wait for about two.
  absl::Status ServeBatch() {
    std::vector<Reply> replies;
    for (int count = 0; count < kMaxBatch; ++count) {
      std::array<uint8_t, kMaxDatagram> buffer;
      SocketAddress from;
      socklen_t from_size = sizeof from;
      const ssize_t size = recvfrom(socket_.get(), buffer.data(), buffer.size(), 0, from.raw(), &from_size);
      if (size < 0) break;
      if (const auto question = Authenticate(ByteView(buffer.data(), size), from))
        replies.push_back(Serve(*question, from));
    }
    if (absl::Status status = database_.Commit(); !status.ok()) return status;
    for (Reply& reply : replies) {
      sendto(socket_.get(), reply.datagram.data(), reply.datagram.size(), 0, reply.to.raw(), reply.to.size());
    }
    for (const Reply& reply : replies) {
      if (config_.on_swap && !reply.swap_line.empty()) config_.on_swap(reply.swap_line);
    }
    return absl::OkStatus();
  }

  ByteView KeyOf(const std::string& pair) const {
    const auto own = config_.keys.find(pair);
    return own == config_.keys.end() ? config_.shared_key : own->second;
  }

  std::optional<Question> Authenticate(ByteView datagram, const SocketAddress& from) {
    auto question = Peek<Question>(datagram);
    if (question && IsSignedWith(datagram, KeyOf(question->pair))) return question;
    const std::string why = !question ? "it is no request, or one of another version"
                            : KeyOf(question->pair).empty()
                                ? fmt::format("there is no key for the pair \"{:.64}\"", question->pair)
                                : fmt::format("it is not signed with the key of the pair \"{:.64}\"", question->pair);
    log_.Write(Severity::kWarning, "arbiter_refused",
               fmt::format("Ignored a datagram from {}: {}.", from.address().ToString(), why));
    return std::nullopt;
  }

  Reply Serve(const Question& question, const SocketAddress& from) {
    const std::string before = question.swap ? database_.Read(question.pair).record : "";
    const bool swapped = question.swap && database_.CompareAndSwap(question.pair, *question.swap);
    Stored stored = database_.Read(question.pair);
    if (question.history_slot) stored.record = database_.ReadHistory(question.pair, *question.history_slot);
    std::optional<Backup> backup;
    if (question.backup) backup = database_.ServeBackup(question.pair, *question.backup);

    Reply reply{from, Seal(Answer{question.nonce, stored, backup}, KeyOf(question.pair))};
    if (swapped && !OnlyRenews(before, question.swap->record)) {
      const Duration time = std::chrono::system_clock::now().time_since_epoch();
      reply.swap_line = fmt::format(R"({{"pair":"{}","time_ns":{},"revision":{},"record":{}}})", question.pair,
                                    time.count(), stored.revision, question.swap->record);
    }
    return reply;
  }

  const ServerConfig config_;
  EventLog& log_;
  EmbeddedDatabase database_;
  const FileDescriptor socket_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<EmbeddedServer>> EmbeddedServer::Open(ServerConfig config, EventLog& log) {
  auto address = Resolve(config.listen);
  if (!address.ok()) return address.status();
  EmbeddedDatabase database(config.data, config.new_identity);
  if (absl::Status status = database.Commit(); !status.ok()) return status;

  FileDescriptor socket(::socket(address->family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.valid() || bind(socket.get(), address->raw(), address->size()) < 0) {
    return SystemError("listen on " + config.listen);
  }
  SetOption(socket.get(), SOL_SOCKET, SO_RCVBUF, kReceiveBuffer);
  return std::make_unique<Server>(std::move(config), log, std::move(database), std::move(socket));
}

}  // namespace hitless::host::arbiter
