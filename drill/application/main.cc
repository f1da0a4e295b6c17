// hitless-drill-application: the application of a drill. See drill/judge/README.md.
#include <CLI/CLI.hpp>
#include <iostream>

#include "application/application.h"

int main(int argc, char** argv) {
  hitless::client::Options options{.auto_commit = false};
  std::string table;
  std::string schedule;
  std::string records;
  bool keeps_names = false;
  std::string rogue;
  CLI::App app("Plays a schedule through a Hitless pair, and records what it sent, received and committed.");
  app.add_option("--name", options.application, "The application's name at the gateway")->required();
  app.add_option("--gateway", options.endpoints, "A machine's Unix socket, or its HOST:PORT")->required();
  app.add_option("--key-file", options.key_file, "The application's key");
  app.add_option("--associations", table, "The table of associations, as for hitless-peer")->required();
  app.add_option("--schedule", schedule, "The messages to send, as for hitless-peer")->required();
  app.add_option("--record", records, "The folder for the records")->required();
  app.add_option("--rogue", rogue, "The address of a peer that is served, and left out of the record");
  app.add_flag("--twin", options.report_acceptance, "Time each commit exactly: for a twin, that is the delivery");
  app.add_flag("--worker", options.worker, "Share the associations with the other workers");
  app.add_flag("--keep-names", keeps_names, "Note the name of each message, to drop a repeat from a spool");
  CLI11_PARSE(app, argc, argv);
  try {
    std::string error;
    const std::unique_ptr<hitless::client::Client> client = hitless::client::Client::Open(options, error);
    if (!client) throw std::runtime_error(error);
    hitless::drill::Application(*client, table, schedule, records, keeps_names, rogue).Run();
  } catch (const std::exception& error) {
    std::cerr << "hitless-drill-application: " << error.what() << '\n';
    return 2;
  }
}
