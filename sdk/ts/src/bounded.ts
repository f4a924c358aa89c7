const TOO_LARGE = "the response is too large";

/** A response whose body fails past a number of bytes. */
export async function bounded(response: Response, bytes: number): Promise<Response> {
  const init = { status: response.status, headers: [...response.headers] };
  if (response.body !== undefined) return new Response(response.body?.pipeThrough(limit(bytes)), init);
  // React Native's fetch has no stream, and has read the whole body by now. So only the parsing can be spared.
  const body = await response.arrayBuffer();
  if (body.byteLength > bytes) throw new Error(TOO_LARGE);
  return new Response(body, init);
}

function limit(bytes: number): TransformStream<Uint8Array, Uint8Array> {
  let left = bytes;
  return new TransformStream({
    transform(chunk, out) {
      left -= chunk.length;
      if (left < 0) throw new Error(TOO_LARGE);
      out.enqueue(chunk);
    },
  });
}
