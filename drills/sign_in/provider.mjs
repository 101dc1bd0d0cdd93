// A real OpenID provider on loopback. Its built-in pages accept any name, which becomes the mail address.
import { createServer } from "node:http";
import Provider from "oidc-provider";

const server = createServer().listen(0, "127.0.0.1", () => {
  const issuer = `http://127.0.0.1:${server.address().port}`;
  const client = {
    client_id: "tidepool",
    token_endpoint_auth_method: "none",
    grant_types: ["urn:ietf:params:oauth:grant-type:device_code"],
    response_types: [],
    redirect_uris: [],
  };
  const provider = new Provider(issuer, {
    clients: [client],
    features: { deviceFlow: { enabled: true } },
    claims: { openid: ["sub"], email: ["email", "email_verified"], profile: ["groups"] },
    conformIdTokenClaims: process.argv[2] === "bare",
    findAccount: (_, name) => ({
      accountId: name,
      claims: () => ({ sub: name, email: name, email_verified: true, groups: ["staff", "Physics"] }),
    }),
  });
  server.on("request", provider.callback());
  console.log(`issuer ${issuer}`);
});
