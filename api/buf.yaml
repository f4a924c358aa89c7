version: v2
lint:
  use:
    - STANDARD
  except:
    # Spend and Lookup share Answer, so that a wallet checks both with one function.
    - RPC_REQUEST_RESPONSE_UNIQUE
    - RPC_RESPONSE_STANDARD_NAME
    - SERVICE_SUFFIX
breaking:
  use:
    - WIRE_JSON
