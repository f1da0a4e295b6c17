# run.py calls this as: make PRODUCT=<checkout of Hitless, built> BIN=<folder for the programs>
CXXFLAGS = -std=c++20 -O2 -g -Wall
all: $(addprefix $(BIN)/,peer app socket_app intruder capture check clock disk)
$(BIN)/peer: FLAGS = -lusrsctp -pthread
$(BIN)/app $(BIN)/intruder: FLAGS = -I$(PRODUCT)/client/include -L$(PRODUCT)/build/lib -Wl,-rpath,$(PRODUCT)/build/lib -lhitless
$(BIN)/app: CXXFLAGS += $(shell grep -q HITLESS_TABLE_CHANGED $(PRODUCT)/client/include/hitless/hitless.h && echo -DHAS_TABLE)
$(BIN)/app: event_rules.h relay.h shared_keys.h
$(BIN)/check: table_order.h
$(BIN)/socket_app: FLAGS = -lsctp -pthread
$(BIN)/clock $(BIN)/disk: FLAGS = -shared -fPIC
$(BIN)/%: %.cc common.h
	@mkdir -p $(BIN)
	$(CXX) $(CXXFLAGS) -o $@ $< $(FLAGS)
