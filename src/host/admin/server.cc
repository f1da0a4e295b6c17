#include "host/admin/server.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <httplib.h>
#include <sys/un.h>

#include <nlohmann/json.hpp>

#include "host/admin/callers.h"
#include "host/admin/request.h"
#include "host/admin/seal.h"
#include "host/system/clock.h"
#include "host/system/errors.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

// A request that has arrived, and room for its reply.
class Exchange : public httplib::Stream {
 public:
  Exchange(std::string_view request, const std::string& source) : request_(request), source_(source) {}

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* bytes, size_t size) override {
    const size_t count = request_.copy(bytes, size);
    request_.remove_prefix(count);
    return static_cast<ssize_t>(count);
  }
  ssize_t write(const char* bytes, size_t size) override {
    reply.append(bytes, size);
    return static_cast<ssize_t>(size);
  }
  void get_remote_ip_and_port(std::string& ip, int&) const override { ip = source_; }
  void get_local_ip_and_port(std::string&, int&) const override {}
  int socket() const override { return 0; }  // The library only checks that it is one that select() could take.

  std::string reply;

 private:
  std::string_view request_;
  const std::string& source_;
};

void Answer(const AdminReply& reply, httplib::Response& response) {
  response.status = reply.status;
  response.set_content(reply.body, reply.content_type);
}

// Quoted, so that no name can forge a line of the log.
std::string UserIn(const std::string& body) {
  constexpr size_t kLongest = 80;
  const auto json = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  const bool is_named = json.contains(kUserField) && json[kUserField].is_string();
  return is_named ? ", as the user " + json[kUserField].dump(-1, ' ', /*ensure_ascii=*/true).substr(0, kLongest) : "";
}

AdminReply RunSealed(const Key& key, const std::string& question, const auto& run) {
  std::string sealed;
  const std::optional<std::string> body =
      absl::Base64Unescape(question, &sealed) ? Unseal(key, {}, sealed) : std::nullopt;
  if (!body)
    return AdminReply::Error(400, "the command is not sealed; upgrade `hitless` here, or run it on the primary");
  const AdminReply reply = run(*body);
  if (reply.status != 200) return reply;
  return {.body = Seal(key, question, reply.body), .content_type = "application/octet-stream"};
}

absl::StatusOr<FileDescriptor> ListenAt(const std::string& path) {
  FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un name = {.sun_family = AF_UNIX};
  path.copy(name.sun_path, sizeof name.sun_path - 1);
  unlink(path.c_str());
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&name), sizeof name) != 0 || chmod(path.c_str(), 0660) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return SystemError("bind to " + path);
  }
  return listener;
}

absl::StatusOr<FileDescriptor> ListenAt(const SocketAddress& address) {
  absl::StatusOr<FileDescriptor> listener = BindSocket(address, SOCK_STREAM);
  if (!listener.ok()) return listener;
  PeersSide::Prepare(listener->get());
  if (listen(listener->get(), SOMAXCONN) != 0) return SystemError("listen on " + address.ToString());
  return listener;
}

}  // namespace

// The library, for parsing and routing alone.
class AdminServer::Router : public httplib::Server {
 public:
  std::string Respond(const std::string& request, const std::string& source) {
    Exchange exchange(request, source);
    bool closed_by_client = false;
    process_request(exchange, /*close_connection=*/true, closed_by_client, nullptr);
    return std::move(exchange.reply);
  }
};

AdminReply AdminReply::Error(int status, std::string_view why) {
  return {status, nlohmann::json{{"error", why}}.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

AdminServer::AdminServer(const Key& pair_key, EventLog& log)
    : challenger_(pair_key), log_(log), router_(std::make_unique<Router>()) {
  AddQuery("/challenge", [this](const AdminRequest&) {
    return AdminReply{.body = challenger_.Current(Now()), .content_type = "text/plain"};
  });
}

AdminServer::~AdminServer() = default;

void AdminServer::AddQuery(const std::string& path, Handler handler) {
  const auto serve = [handler](const httplib::Request& request, httplib::Response& response) {
    Answer(handler({request.params, request.body}), response);
  };
  router_->Get(path, serve);
}

void AdminServer::AddCommand(const std::string& path, Handler handler) {
  const auto serve = [this, path, handler](const httplib::Request& request, httplib::Response& response) {
    const std::string sender = request.remote_addr.empty() ? "this machine" : request.remote_addr;
    const auto run = [&](const std::string& body) {
      log_.Write(Severity::kInfo, "command", fmt::format("{} was asked for by {}{}.", path, sender, UserIn(body)));
      return handler({.body = body});  // Parameters are not signed.
    };
    if (const auto key = challenger_.Admit(Now(), request.get_header_value(kSignatureHeader), path, request.body)) {
      const bool is_sealed = !request.remote_addr.empty() && CarriesMessages(path);
      return Answer(is_sealed ? RunSealed(key->ForSealing(), request.body, run) : run(request.body), response);
    }
    log_.Write(Severity::kWarning, "command_refused",
               fmt::format("{} from {} was not signed with the pair's key.", path, sender));
    Answer(AdminReply::Error(401, "the command is not signed with the pair's key; check `key_file`"), response);
  };
  router_->Post(path, serve);
}

void AdminServer::SetReaders(const Config& config) {
  Readers readers(config);
  const std::lock_guard lock(readers_mutex_);
  readers_ = std::move(readers);
}

bool AdminServer::IsReader(int connection, const PeersSide::Way& way) {
  if (way.facing == PeersSide::Facing::kPeers) return false;
  SocketAddress caller;
  if (socklen_t size = sizeof caller; getpeername(connection, caller.raw(), &size) != 0) return false;
  const std::lock_guard lock(readers_mutex_);
  return readers_->Include(caller.address(), way.facing == PeersSide::Facing::kBoth, way.IsNeighbour(caller.address()));
}

absl::Status AdminServer::Start(const Config& config) {
  SetReaders(config);
  challenger_.SetName(AddresseeName(config, config.self()));
  absl::StatusOr<FileDescriptor> local = ListenAt(config.admin_socket());
  if (!local.ok()) return local.status();
  absl::StatusOr<FileDescriptor> remote = ListenAt(SocketAddress(config.self().management, config.ports.admin));
  if (!remote.ok()) return remote.status();

  const auto from_elsewhere = [this, peers_side = PeersSide(config.self())](int connection) mutable {
    if (IsReader(connection, peers_side.WayOf(connection))) return true;
    log_.Write(Severity::kWarning, "admin_refused",
               "Hung up on a connection to the admin port from a peer, the peers' network, or none of `monitors`.");
    return false;
  };
  const auto respond = std::bind_front(&Router::Respond, router_.get());
  local_ = std::make_unique<Callers>(
      *std::move(local), [](int) { return true; }, respond);
  remote_ = std::make_unique<Callers>(*std::move(remote), from_elsewhere, respond);
  return absl::OkStatus();
}

}  // namespace hitless::host
