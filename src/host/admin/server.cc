#include "host/admin/server.h"

#include <fmt/format.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "host/admin/rationed_stream.h"
#include "host/system/clock.h"
#include "host/system/errors.h"
#include "host/system/semaphore.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr size_t kThreads = 2;
constexpr unsigned kMaxConnections = 16;
constexpr size_t kMaxRequestSize = 64 * kKiB;

// Leaves further connections in the kernel's backlog. The library's own pool would accept until descriptors ran out.
class BoundedPool : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> task) override {
    room_.Acquire();
    pool_.enqueue([this, task] {
      task();
      room_.Release();
    });
  }
  void shutdown() override { pool_.shutdown(); }

 private:
  Semaphore room_{kMaxConnections};
  httplib::ThreadPool pool_{kThreads};
};

void Answer(const AdminReply& reply, httplib::Response& response) {
  response.status = reply.status;
  response.set_content(reply.body, reply.content_type);
}

// With a compressed body or a list of ranges, a small request could make the library build gigabytes.
httplib::Server::HandlerResponse RefuseAmplifiers(const httplib::Request& request, httplib::Response& response) {
  if (!request.has_header("Content-Encoding") && !request.has_header("Range")) {
    return httplib::Server::HandlerResponse::Unhandled;
  }
  Answer(AdminReply::Error(400, "Content-Encoding and Range are not supported"), response);
  return httplib::Server::HandlerResponse::Handled;
}

}  // namespace

class AdminServer::Listener : public httplib::Server {
 public:
  Listener() {
    new_task_queue = [] { return new BoundedPool; };
    set_pre_routing_handler(RefuseAmplifiers);
    set_tcp_nodelay(true);
    set_socket_options([](int socket) {
      SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
      SetOption(socket, IPPROTO_IP, IP_FREEBIND, 1);
    });
  }
  ~Listener() override {
    stop();
    if (thread_.joinable()) thread_.join();
  }

  void Serve() {
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "admin");
      listen_after_bind();
    });
    while (!is_running()) std::this_thread::sleep_for(100us);  // Until then, stop() would be ignored.
  }

 private:
  bool process_and_close_socket(int socket) override {
    const FileDescriptor owned(socket);
    RationedStream stream(socket, kMaxRequestSize);
    bool closed_by_client = false;
    return process_request(stream, /*close_connection=*/true, closed_by_client, nullptr);
  }

  std::thread thread_;
};

AdminReply AdminReply::Error(int status, std::string_view why) {
  return {status, nlohmann::json{{"error", why}}.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

AdminServer::AdminServer(const Key& pair_key, EventLog& log)
    : challenger_(pair_key), log_(log), local_(std::make_unique<Listener>()), remote_(std::make_unique<Listener>()) {
  AddQuery("/challenge", [this](const AdminRequest&) {
    return AdminReply{.body = challenger_.Current(Now()), .content_type = "text/plain"};
  });
}

AdminServer::~AdminServer() = default;

void AdminServer::AddQuery(const std::string& path, Handler handler) {
  const auto serve = [handler](const httplib::Request& request, httplib::Response& response) {
    Answer(handler({request.params, request.body}), response);
  };
  local_->Get(path, serve);
  remote_->Get(path, serve);
}

void AdminServer::AddCommand(const std::string& path, Handler handler) {
  const auto serve = [this, path, handler](const httplib::Request& request, httplib::Response& response) {
    const std::string sender = request.remote_addr.empty() ? "this machine" : request.remote_addr;
    if (challenger_.Admit(Now(), request.get_header_value(kSignatureHeader), path, request.body)) {
      log_.Write(Severity::kInfo, "command", fmt::format("{} was asked for by {}.", path, sender));
      return Answer(handler({.body = request.body}), response);  // Parameters are not signed.
    }
    log_.Write(Severity::kWarning, "command_refused",
               fmt::format("{} from {} was not signed with the pair's key.", path, sender));
    Answer(AdminReply::Error(401, "the command is not signed with the pair's key; check `key_file`"), response);
  };
  local_->Post(path, serve);
  remote_->Post(path, serve);
}

absl::Status AdminServer::Start(const Config& config) {
  const std::string path = config.admin_socket();
  unlink(path.c_str());
  local_->set_address_family(AF_UNIX);
  constexpr int kAnyPortButZero = 1;  // Given zero, the library looks for the port that it was dealt.
  if (!local_->bind_to_port(path, kAnyPortButZero) || chmod(path.c_str(), 0660) != 0) {
    return SystemError("bind to " + path);
  }
  const IpAddress& address = config.self().management;
  if (!remote_->bind_to_port(address.ToString(), config.ports.admin)) {
    return SystemError("bind to " + SocketAddress(address, config.ports.admin).ToString());
  }
  local_->Serve();
  remote_->Serve();
  return absl::OkStatus();
}

}  // namespace hitless::host
