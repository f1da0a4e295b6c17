#pragma once

#include <list>
#include <map>

#include "base/event_log.h"
#include "host/admin/challenge.h"
#include "host/admin/peers_side.h"
#include "host/admin/readers.h"

namespace hitless::host {

class Callers;

struct AdminRequest {
  std::multimap<std::string, std::string> parameters;
  std::string body;
};

struct AdminReply {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";

  static AdminReply Error(int status, std::string_view why);  // {"error": why}
};

// HTTP for the operator, on the management address and on a Unix socket. Each has its own few threads, so that a flood
// on the network does not lock out someone who is logged in.
class AdminServer {
 public:
  // Called on the server's threads.
  using Handler = std::function<AdminReply(const AdminRequest&)>;

  AdminServer(const Key& pair_key, EventLog& log);
  ~AdminServer();

  void AddQuery(const std::string& path, Handler handler);    // GET, for any of the Readers
  void AddCommand(const std::string& path, Handler handler);  // POST, signed; see challenge.h
  void SetKeys(std::vector<Key> accepted) { challenger_.SetKeys(std::move(accepted)); }  // for any thread
  void SetReaders(const Config& config);                                                 // for any thread
  // After the routes have been added. The run_dir must be ours.
  absl::Status Start(const Config& config);

 private:
  class Router;

  bool IsReader(int connection, const PeersSide::Way& way);

  Challenger challenger_;
  std::mutex readers_mutex_;
  std::optional<Readers> readers_;
  EventLog& log_;
  std::unique_ptr<Router> router_;
  std::unique_ptr<Callers> local_;
  std::unique_ptr<Callers> remote_;
};

}  // namespace hitless::host
